package dev.meander.transfer;

import com.google.common.collect.ImmutableList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object or array as the cells of a row. An array's columns are named by their numbers. The members of {@code
 * properties} are columns too, and in a GeoJSON feature those with a value win over the feature's own. So are
 * the {@code attributes} of an ArcGIS feature, which is known by its geometry.
 */
final class JsonRecord extends AbstractList<String> {
    static final int MAX_MEMBERS = 1000;
    static final String GEOMETRY = "geometry";
    static final String PROPERTIES = "properties";
    static final String ATTRIBUTES = "attributes";

    /** What an ArcGIS geometry has in place of {@code x} and {@code y}. */
    static final ImmutableList<String> ARCGIS_LISTS =
            ImmutableList.of("rings", "points", "paths", "curveRings", "curvePaths");

    final List<String> names = new ArrayList<>();
    final List<JsonValue> values = new ArrayList<>();

    /** The names of its own members that have given way to a property with another value. */
    final List<String> replaced = new ArrayList<>(0);

    /** Whether it has a geometry that is an object, or is a feature whose geometry is null. */
    final boolean hasGeometry;

    final boolean isFeature;

    /** Whether it had more members than are kept. */
    boolean overfull;

    /** The member that holds its properties, if any. */
    @Nullable
    JsonValue propertiesValue;

    private List<JsonValue> properties = List.of();
    private String propertiesName = PROPERTIES;

    JsonRecord(JsonValue value) {
        this(value.children(), value.isArray());
    }

    JsonRecord(List<JsonValue> members, boolean numbered) {
        boolean geometry = false;
        boolean feature = false;
        boolean arcGis = false;
        boolean hasProperties = false;
        boolean hasAttributes = false;
        boolean hasFields = false;
        boolean unlocated = false;
        for (JsonValue member : members) {
            geometry |= member.name.equals(GEOMETRY) && member.isObject();
            unlocated |= member.name.equals(GEOMETRY) && member.isNull();
            feature |= member.name.equals("type") && member.text().equals("Feature");
            arcGis |= member.name.equals(GEOMETRY)
                    && member.isObject()
                    && (member.get("x") != null || ARCGIS_LISTS.stream().anyMatch(kind -> member.get(kind) != null));
            hasAttributes |= member.name.equals(ATTRIBUTES) && member.isObject();
            hasFields |= member.name.equals("fields");
            hasProperties |= member.name.equals(PROPERTIES) && (!member.isScalar() || member.isNull());
        }
        geometry |= unlocated && (feature || hasProperties || hasAttributes);
        // In a line of an export, these are the names of fields.
        boolean hasTypeAndBox = geometry && (hasProperties || !hasFields);
        if ((arcGis || (unlocated && hasAttributes)) && !hasProperties) {
            propertiesName = ATTRIBUTES;
        }
        hasGeometry = geometry;
        isFeature = feature;
        for (JsonValue member : members) {
            if (member.name.equals(propertiesName) && (member.isObject() || member.isNull())) {
                properties = member.children();
                propertiesValue = member;
            } else if (!hasTypeAndBox
                    || !((member.name.equals("type") && member.text().equalsIgnoreCase("Feature"))
                            || member.name.equals("bbox"))) {
                put(numbered ? Integer.toString(names.size() + 1) : member.name, member);
            }
        }
        for (JsonValue property : properties) {
            int own = overfull ? -1 : names.indexOf(property.name);
            if (own < 0) {
                put(property.name, property);
            } else if (!property.text().isEmpty()) {
                if ((geometry || feature || get(own).isEmpty()) && !property.name.equals(GEOMETRY)) {
                    if (!get(own).isEmpty() && !get(own).equals(property.text())) {
                        replaced.add(property.name);
                    }
                    values.set(own, property);
                } else {
                    put(propertiesName + "." + property.name, property);
                }
            }
        }
    }

    void put(String name, JsonValue value) {
        overfull |= names.size() == MAX_MEMBERS;
        if (!overfull) {
            names.add(name);
            values.add(value);
        }
    }

    /** From the object to this column's value. */
    String path(int column) {
        JsonValue value = values.get(column);
        return properties.contains(value) ? propertiesName + "." + value.name : value.name;
    }

    @Override
    public String get(int column) {
        return values.get(column).text();
    }

    @Override
    public int size() {
        return values.size();
    }
}
