package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** In the samples, {@code `} is a double quote. */
class CoordinateSystemsTest {
    private static final String UNNAMED = "{`type`:`GeographicCRS`,`name`:`unknown`,`datum`:{`name`:";
    private static final String WGS_84 = UNNAMED + "`World Geodetic System 1984`}}";
    private static final String BESSEL = UNNAMED + "`Unknown based on Bessel 1841 ellipsoid`}}";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EPSG:4326",
                "EPSG:4326+5773",
                "EPSG4326",
                "urn:ogc:def:crs:EPSG::9057",
                "WGS84 (assumed based on locality)",
                "WGS 84 / EGM96",
                "WGS 84 / EPSG:4326",
                "GEOGCS[`WGS 84 (G1762)`,DATUM[`World_Geodetic_System_1984_G1762`]]",
                "{`proj`:`longlat`,`datum`:`WGS84`}",
                "urn:ogc:def:crs:EPSG:6.6:4326",
                "urn:ogc:def:crs:OGC:1.3:CRS84",
                "http://www.opengis.net/def/crs/EPSG/0/4979",
                "+proj=longlat +ellps=WGS84 +datum=WGS84 +towgs84=0,0,0 +no_defs",
                "GEOGCS[`GCS_WGS_1984`,DATUM[`D_WGS_1984`],PRIMEM[`Greenwich`,0.0],UNIT[`Degree`,0.0174]]",
                "{`type`:`name`,`properties`:{`name`:`EPSG:4326`}}",
                "{`type`:`EPSG`,`properties`:{`code`:4326}}",
                "{`wkid`:4326,`latestWkid`:4326,`vcsWkid`:5773}",
                WGS_84,
                "{`type`:`CompoundCRS`,`components`:[" + WGS_84 + ",{`type`:`VerticalCRS`}]}"
            })
    void knownToBeWgs84(String declared) {
        assertThat(isWgs84(declared)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "unknown",
                "EPSG:4314",
                "EPSG:4978",
                "WGS 84 / TM 116 SE",
                "WGS_1984_Canada_Atlas_LCC",
                "GEOGCS[`unknown`,DATUM[`D_Unknown_based_on_WGS_84_ellipsoid`]]",
                "{`proj`:`merc`,`datum`:`WGS84`}",
                "WGS 84 / NSIDC Sea Ice Polar Stereographic North",
                "WGS 84 / Arctic (EPSG:3995)",
                "+proj=longlat +ellps=bessel +towgs84=598.1,73.7,418.2",
                "+proj=longlat +datum=WGS84 +pm=paris",
                "+proj=eqc +datum=WGS84 +units=km",
                "GEOGCS[`ED50`,DATUM[`European_Datum_1950`,TOWGS84[-87,-98,-121,0,0,0,0]]]",
                "PROJCS[`x`,GEOGCS[`WGS 84`,DATUM[`WGS_1984`],AUTHORITY[`EPSG`,`4326`]]]",
                "{`type`:`name`,`properties`:{`name`:`unknown`}}",
                "{`type`:`link`,`properties`:{`href`:`data.crs`}}",
                "{`type`:`ProjectedCRS`,`base_crs`:" + WGS_84 + "}",
                BESSEL,
                "{`type`:`BoundCRS`,`source_crs`:" + BESSEL + ",`target_crs`:" + WGS_84 + "}",
                UNNAMED + "`World Geodetic System 1984`,`prime_meridian`:{`longitude`:{`value`:2.6,`unit`:`grad`}}}}",
                UNNAMED + "`WGS 84`},`coordinate_system`:{`axis`:[{`direction`:`east`,`unit`:{`name`:`grad`}}]}}",
                UNNAMED + "`WGS 84`},`coordinate_system`:{`axis`:[{`direction`:`west`,`unit`:`degree`}]}}"
            })
    void anythingElse(String declared) {
        assertThat(isWgs84(declared)).isFalse();
    }

    private static boolean isWgs84(String sample) {
        String text = sample.replace('`', '"');
        return CoordinateSystems.isWgs84(
                text.startsWith("{") ? JsonMapper.shared().readValue(text, Object.class) : text);
    }
}
