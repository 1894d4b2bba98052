/**
 * Carries the writes of steady ranges without Raft's messages, and without most of a replica's turn.
 *
 * <p><b>The problem.</b> An entry took a dozen messages, and each of them a turn of some replica through all its parts. Nearly all
 * of that finds that nothing has changed.
 *
 * <p><b>Records.</b> A leader frames an entry once, as the log has it. It logs those bytes, and puts them on its server's <em>stream</em>
 * to each follower's server ({@code transport.Stream}). There is one stream for homes and one for ground. A follower compares term and
 * index with two numbers, and logs the bytes as they came.
 *
 * <p><b>Counts.</b> A stream numbers its records. All that servers say afterwards is a <em>count</em>: that the records from one number
 * to another are <em>synced</em> or <em>applied</em> at the follower, or are <em>offered</em> by the leader, which has synced them. While all
 * is well, one count covers the records of all ranges in a round.
 *
 * <p><b>Raft's objects wait.</b> A steady replica keeps its few changing numbers in one flat object ({@code raft.SteadyLeader}, {@code
 * raft.SteadyFollower}). Whatever else is asked of its Raft member first takes those numbers back, which ends that object. So a range leaves
 * the stream on every tick and with every unusual message. It joins again with its next record or count, if it is still steady. No peer is told of either.
 *
 * <h2>The invariant</h2>
 *
 * <b>A record stands for one of Raft's appends, and each number in a count stands for one message about one entry, which Raft could have
 * sent at that moment.</b> A replica that is not steady takes it as that very message. So a run with streams is a run of Raft, whose
 * messages may be lost, late or repeated as ever. The simulator spells streams out like that for its censors.
 *
 * <ol>
 *   <li><b>A follower takes a record only if it continues its log in its present term,</b> and it knows of a commit in that term.
 *       Otherwise it could log an entry behind a gap, behind one of an earlier leader, or of a leader that it has voted out. Any other record goes to Raft as an append, which answers for itself.
 *   <li><b>A count names its first number too, and covers only records of which it is true.</b> A record that was lost, refused or not yet
 *       applied ends one count, and the next begins after it. With a plain high-water mark, the next range's record would vouch for it. And
 *       so no range waits for another, and a lost count is only a lost reply, which heartbeats make good.
 *   <li><b>A record is counted as synced or offered only once the log has synced it, and only if its replica is still in that term.</b> The
 *       batch then carries a count of syncs that includes this one, as {@code server.rollback} needs. Within a term no entry is overwritten.
 *       After it, the index may be another entry's, which is not on the disk yet.
 *   <li><b>A count is taken only in the term of its record.</b> Otherwise a follower takes a deposed leader's offer for one of the entry
 *       that is at that index now.
 *   <li><b>A number is never used twice.</b> Each start of a server begins its streams at random numbers, as it does its epochs. Otherwise a late
 *       count for the last process would cover records of this one.
 *   <li><b>A record is counted as applied only once it is.</b> The count takes the place of the reader's report, and leaves when that would. Leases,
 *       and so the feed's times, learn of it as they do of a report.
 *   <li><b>Only writes are streamed, and only while the range keeps its shape.</b> Offers follow the rules of {@code dev.meander.raft}, and
 *       raise {@code commitAnywhere} before they leave.
 *   <li><b>The pair gate holds.</b> Behind it, a record names the third voter, whom the follower tells that it has received it. An offer holds only
 *       for what the third has received. The leader commits only what both followers have, or one of them has applied. All else that the gate
 *       may admit is left to Raft's own turn.
 *   <li><b>A record carries its entry's relayed sync counts,</b> which the follower's server hears before it takes the record.
 * </ol>
 *
 * <p>What a replica decides on joining holds until it leaves, so for a tick at most: which follower of a home to hurry, whether
 * its peers have room, and whether the gate is on, which follows a count of servers that is older than that. Memory and disk are checked for each record.
 *
 * <p><b>A follower that is away</b> does not stop the stream to the other. Once its window is full, it gets no records until Raft has caught it up.
 */
package dev.meander.server.range.stream;
