/**
 * Messages, the cluster map, and the clock and network that all logic is handed.
 *
 * <h2>Three kinds of version</h2>
 *
 * <ul>
 *   <li><b>Client protocol:</b> <em>Covers:</em> What clients and gateways ask of servers. <em>Is chosen:</em> By each
 *       link, as the newest that both ends have. <em>Code:</em> {@code Protocol.CLIENT}.
 *   <li><b>Cluster version:</b> <em>Covers:</em> What servers tell each other, log and save. <em>Is chosen:</em> By
 *       {@code meander upgrade}. A new cluster takes its founder's newest. <em>Code:</em> {@code Protocol.SERVERS},
 *       {@code ClusterVersion}.
 *   <li><b>Folder format:</b> <em>Covers:</em> The layout of the files. <em>Is chosen:</em> When a server starts.
 *       <em>Code:</em> {@code DataFolder}.
 * </ul>
 *
 * <p>Every message between servers, every batch of the log and every checkpoint carries its writer's cluster version,
 * and a reader looks at that first. A server takes up a higher version as soon as it hears of one. If its release lacks
 * that version, it stops.
 *
 * <h2>Changing a protocol</h2>
 *
 * <p>All changes of one release share one new version of each protocol, and one constant names it. Its uses therefore
 * lead to the code that exists only for the roll from the release before. Each kind of change takes this:
 *
 * <ul>
 *   <li><b>A field that other servers may ignore, such as a hint:</b> Nothing. It must not reach a log or a recovery's
 *       requests.
 *   <li><b>Any other field or message between servers, or anything logged or saved:</b> Write it only once
 *       {@code ClusterVersion.current()} has reached the new version, and read both forms.
 *   <li><b>Another result from applying a command:</b> A new field in the command. How a command is applied must follow
 *       from the command alone.
 *   <li><b>A field in a request:</b> Send it only when the user asks for the feature, or once a reply shows the new
 *       cluster version, since a server may pass a request on to an older one. If it reaches a log, refuse or clear it
 *       until then.
 *   <li><b>A reply that old clients would misread, or a field in a part that they send back:</b> Send it only where
 *       {@code Link.version()} allows it.
 *   <li><b>A field in every reply, or in a search's {@code Message}:</b> The same, and a place in the flat frames
 *       ({@code Flat}). A request that has it goes as a message until then.
 *   <li><b>A new folder format:</b> Migrate only once the cluster version has risen, or a roll has no way back.
 * </ul>
 *
 * <p>To begin a release:
 *
 * <ol>
 *   <li>Raise the oldest and the newest version in {@code Protocol}, and replace the constant.
 *   <li>Delete the code that speaks the version which has gone. Keep the code that reads what it saved and applies what
 *       it logged.
 *   <li>Renew the simulator's list of the last release's fields ({@code ReleasedFields}).
 * </ol>
 */
package dev.meander.protocol;
