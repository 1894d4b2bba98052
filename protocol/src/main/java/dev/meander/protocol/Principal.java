package dev.meander.protocol;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.meander.protocol.Link.Access;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessGrant.Right;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whom a token or a certificate stands for, and what they may do with items.
 *
 * @param layers on which it has its rights; null for all
 */
public record Principal(
        String name,
        Access access,
        Set<Right> rights,
        @Nullable Set<String> layers) {
    /** In the place of a grant that is no more. */
    public static final Principal REVOKED = new Principal("revoked", Access.GRANT, Set.of(), Set.of());

    /** In the place of any grant while there is no copy of the grants. It may do nothing, but may try again. */
    public static final Principal UNKNOWN = new Principal("unknown", Access.GRANT, Set.of(), Set.of());

    private static final int LAYERS_IN_MESSAGE = 8;

    private static final Map<Access, Principal> BUILT_IN =
            Maps.immutableEnumMap(Maps.asMap(EnumSet.allOf(Access.class), Principal::builtIn));

    /** That of one of the four folders of a cluster's credentials. */
    public static Principal of(Access access) {
        return BUILT_IN.getOrDefault(access, REVOKED);
    }

    public static Principal of(AccessGrant grant) {
        return new Principal(
                grant.getName(),
                Access.GRANT,
                Sets.immutableEnumSet(grant.getRightsList()),
                ImmutableSet.copyOf(grant.getLayersList()));
    }

    private static Principal builtIn(Access access) {
        Set<Right> all = Sets.immutableEnumSet(Right.READ, Right.WRITE, Right.DROP);
        return switch (access) {
            case GRANT -> REVOKED;
            case READ -> new Principal("read", access, Sets.immutableEnumSet(Right.READ), null);
            case WRITE -> new Principal("write", access, all, null);
            case ADMIN -> new Principal("admin", access, all, null);
            case PEER -> new Principal("node", access, all, null);
        };
    }

    static boolean isReserved(String name) {
        return BUILT_IN.values().stream().anyMatch(principal -> principal.name.equals(name));
    }

    public boolean isRevoked() {
        return rights.isEmpty() && !isUnknown();
    }

    public boolean isUnknown() {
        return equals(UNKNOWN);
    }

    public boolean isReadOnly() {
        return !rights.contains(Right.WRITE) && !rights.contains(Right.DROP);
    }

    public boolean has(Access level) {
        return access.compareTo(level) >= 0;
    }

    public boolean may(Right right, String layer) {
        return rights.contains(right) && (layers == null || layers.contains(layer));
    }

    /** Why it lacks the right on one of these layers, or null. None means all. */
    public @Nullable String whyNot(Right right, Collection<String> asked) {
        for (String layer : asked) {
            if (!may(right, layer)) {
                return mayNot(Ascii.toLowerCase(right.name()) + " the layer " + LogText.quote(layer));
            }
        }
        if (!asked.isEmpty() || (layers == null && rights.contains(right))) {
            return null;
        }
        String advice = layers == null || !rights.contains(right)
                ? ""
                : "; name some of its own, such as "
                        + layers.stream()
                                .limit(LAYERS_IN_MESSAGE)
                                .map(LogText::quote)
                                .toList();
        return mayNot(Ascii.toLowerCase(right.name()) + " all layers" + advice);
    }

    /** A write that tests fields, or is answered with them, takes the right to read as well. */
    public @Nullable String whyNotWrite(String layer, boolean readsFields) {
        return whyNot(readsFields && may(Right.WRITE, layer) ? Right.READ : Right.WRITE, List.of(layer));
    }

    /** The words of a refusal. */
    public String mayNot(String what) {
        if (isUnknown()) {
            return AccessGrants.NOT_LOADED;
        }
        return isRevoked()
                ? "the token has been revoked, or has ended"
                : "the credentials \"" + name + "\" may not " + what;
    }

    /** Whoever may drop a layer may protect it, and lift that. Whoever may read it may see its policy. No name stands for all. */
    public @Nullable String whyNotPolicy(String layer, boolean changes) {
        List<String> asked = layer.isEmpty() ? List.of() : List.of(layer);
        String noDrop = whyNot(Right.DROP, asked);
        return changes || noDrop == null ? noDrop : whyNot(Right.READ, asked);
    }
}
