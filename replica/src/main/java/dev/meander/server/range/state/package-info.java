/**
 * What a range replicates, as a replica sees it. {@code RangeState} is the state machine that homes, ground and the
 * control range implement. The rest are rules that several kinds of range share: how long notes and receipts are kept
 * ({@code Retention}, {@code PostRestartRetention}), and who may use a range during a restore ({@code RestoreFence}).
 */
package dev.meander.server.range.state;
