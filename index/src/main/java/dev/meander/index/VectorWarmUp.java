package dev.meander.index;

final class VectorWarmUp {
    static final boolean ON = !Boolean.getBoolean("plain")
            && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();
}
