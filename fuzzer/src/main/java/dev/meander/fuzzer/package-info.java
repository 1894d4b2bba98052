/** Runs Jazzer for other modules' tests. */
package dev.meander.fuzzer;
