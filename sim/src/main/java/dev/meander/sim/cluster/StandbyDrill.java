package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;

import dev.meander.client.Item;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.Workload;
import dev.meander.sim.world.World;
import java.util.List;

/** A seed's standby, which has faults of its own. It is promoted while its source's faults go on, or once they have ended. */
public final class StandbyDrill {
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.BLACKOUT,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.PARTITION,
            Fault.RESETS,
            Fault.CLOCK_JUMP,
            Fault.SLOW_DISK);

    private final World world;
    private final Workload workload;
    private final StandbyRegion region;
    private final Meddler meddler;
    private final Nemesis nemesis;
    private final long longestNanos;

    public StandbyDrill(SimCluster source, Workload workload, long longestFaultNanos) {
        this.world = source.world;
        this.workload = workload;
        this.longestNanos = longestFaultNanos;
        this.region = new StandbyRegion(source);
        this.meddler = new Meddler(region.cluster, List.of(Meddler.Kind.values()), workload::groundKey, 700 * MILLIS);
        this.nemesis = new Nemesis(region.cluster, meddler, workload.towns(), longestFaultNanos);
        meddler.start();
        var _ = region.startMirror();
    }

    /** Between two faults of the source. */
    public void step() {
        switch (world.random().nextInt(6)) {
            case 0 -> nemesis.inject(world.pick(FAULTS));
            case 1 -> region.disturbMirror(longestNanos);
            case 2 -> region.read(Question.export(List.of()));
            default -> region.read(Question.search(world.pick(workload.towns()).circle()));
        }
    }

    /** Promotes and judges it. It must first catch up, if the faults of its source have ended. */
    public void finish(boolean sourceIsSound) {
        meddler.stop();
        nemesis.repairAll();
        if (sourceIsSound) {
            region.acceptRecoveryOfSource();
            region.catchUp();
        } else if (!region.isStandby()) {
            region.stop();
            return;
        }
        List<Item> items = region.promote();
        new RestCheck(region.cluster).awaitRest(120);
        region.checkPromoted(items);
        region.stop();
    }
}
