package dev.meander.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the calls in progress on all the threads of one client take of the limits in its {@link ClientOptions}, and of its spare memory. */
final class Usage {
    final Intake.Waiting waitingReads = new Intake.Waiting();
    final Intake.Waiting waitingWrites = new Intake.Waiting();
    final AtomicInteger reads = new AtomicInteger();
    /** Of the answers being gathered that are larger than a page. */
    final AtomicLong answerBytes = new AtomicLong();

    final HashPage.Pool hashPages = new HashPage.Pool();

    final AtomicInteger writes = new AtomicInteger();
    final AtomicLong writeBytes = new AtomicLong();
}
