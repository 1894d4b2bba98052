/** Writing files so that they outlast a loss of power, for every module that has any. */
package dev.meander.files;
