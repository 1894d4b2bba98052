/** The client's threads, and the calls that span several. Nothing in this package or below it is part of the API. */
package dev.meander.client.internal;
