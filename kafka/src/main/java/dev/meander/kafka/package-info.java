/** A Kafka Connect source: each task reads one slice of the change feed, and keeps its cursor in Connect's offsets. */
package dev.meander.kafka;
