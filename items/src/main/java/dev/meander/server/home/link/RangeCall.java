package dev.meander.server.home.link;

import dev.meander.protocol.StepBundle;
import dev.meander.server.ground.StepAnswers;

/** Steps of this server's homes on their way to the leader of one range. Only the first reply to it counts. */
interface RangeCall extends StepBundle.Call, StepAnswers.Local {}
