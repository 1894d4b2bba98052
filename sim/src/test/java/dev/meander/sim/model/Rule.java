package dev.meander.sim.model;

/** The rules of the move protocol. The model can leave any one out, and must then find the fault that is named here. */
enum Rule {
    /** A name's next change is logged only when its last is done. */
    ONE_CHANGE_AT_A_TIME(Fault.STALE_COPY),
    /** A new leader repeats the change that is not logged as done. */
    RESUME(Fault.GROUND_DIFFERS),
    /** The departure begins only when every leased replica shows the arrival. */
    ARRIVAL_COMPLETE(Fault.QUERY_MISSES),
    /** A write is acknowledged only when every leased replica shows its last step. */
    LAST_STEP_COMPLETE(Fault.STALE_COPY),
    /** An arrival leaves a newer item alone. */
    NEWER_ITEM_STAYS(Fault.STALE_COPY),
    /** So does a departure. */
    DEPART_ONLY_OLDER(Fault.GROUND_DIFFERS),
    /** A note refuses the arrivals that it is at least as new as. */
    NOTE_REFUSES(Fault.STALE_COPY),
    /** Forgetting a note raises the floor, which refuses them in its place. */
    FLOOR_REFUSES(Fault.STALE_COPY),
    /** An arrival that has been taken before succeeds, whatever the floor has become. */
    REPEAT_BEFORE_FLOOR(Fault.WRONG_VERSION),
    /** A change that meets a floor is logged again above it. */
    RENUMBER(Fault.NEVER_ENDS),
    /** An arrival that finds something newer says so, which stops a deposed leader. */
    SAY_SUPERSEDED(Fault.WRONG_VERSION),
    /** A query that has a note and no copy goes where the note leads. */
    CHASE(Fault.QUERY_MISSES),
    /** If it finds a newer note there, it goes on. */
    CHASE_ON(Fault.QUERY_MISSES),
    /** It takes the row that has left a key only if it has seen an earlier note of that range. */
    DEPARTED_ONLY_IF_SEARCHED(Fault.STALE_COPY),
    /** A note outlasts the queries that began before it was complete. */
    RETAIN_NOTES(Fault.QUERY_MISSES),
    /** A write's receipt answers its retries. */
    RECEIPT(Fault.JUDGED_TWICE),
    /** A write that fails its condition gets one too. */
    CONFLICT_RECEIPT(Fault.JUDGED_TWICE),
    /** A stamp below that of the client's receipt is refused. */
    STAMP_BELOW_RECEIPT(Fault.JUDGED_TWICE),
    /** So is one below the version up to which receipts are forgotten. */
    STAMP_BELOW_FORGOTTEN(Fault.JUDGED_TWICE),
    /** A write's version is above its stamp, so its retries are refused once its receipt is forgotten. */
    VERSION_ABOVE_STAMP(Fault.JUDGED_TWICE),
    /** A step leaves a record in the history only if it changes the row. */
    RECORD_ONLY_CHANGES(Fault.FEED_DIFFERS),
    /** A step's answer and the next step carry the clock that gives records their times. */
    STEPS_CARRY_TIME(Fault.FEED_DIFFERS);

    enum Fault {
        /** A replica that may answer shows, or a chase takes, a copy older than an acknowledged write. */
        STALE_COPY,
        /** The home is idle, and the ground does not hold exactly what its row says. */
        GROUND_DIFFERS,
        /** A query returns no copy of an item that existed all along. */
        QUERY_MISSES,
        /** A write was acknowledged under a version that the home has replaced. */
        WRONG_VERSION,
        /** A write took effect twice, or after it had been refused. */
        JUDGED_TWICE,
        /** In the order of their times, the records do not give each acknowledged version once and in order. */
        FEED_DIFFERS,
        /** No run from some state finishes the change and the query. */
        NEVER_ENDS
    }

    final Fault prevents;

    Rule(Fault prevents) {
        this.prevents = prevents;
    }
}
