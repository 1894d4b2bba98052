package dev.meander.transfer;

import static dev.meander.transfer.Reading.advised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No position is saved on a guess, and each refusal has an option that settles it. {@code `} is a double quote. */
class GuessedPositionsTest {
    private static Reading read(String text, String... options) {
        return Reading.with("a", text, options);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon (DDW)\na,1,2\n",
                "id,lat,lon (Wdeg)\na,1,2\n",
                "id,lat (GMS),lon\na,1,2\n",
                "id,lat [BD-09],lon [BD-09]\na,1,2\n",
                "id,lat (Tokyo),lon\na,1,2\n",
                "id,lat (x 10^-5),lon\na,1,2\n",
                "id,lat ('),lon\na,1,2\n",
                "id,lat (EPSG:4267),lon\na,1,2\n",
                "id,lat,lon (西経)\na,1,2\n",
                "id,lat,lon (degrees east; sign as surveyed)\na,1,2\n",
                "Wells (NAD 27)\nid,lat,lon\na,1,2\n",
                "id,lat,lon,geodeticDatum\na,1,2,Pulkovo\n",
                "id,lat,lon,Datum\na,1,2,Potsdam\n",
                "id,lat,lon,sistema\na,1,2,ED50\n",
                "id,lat,lon,source\na,1,2,NAD27 CONUS\n",
                "id,lat,lon,LatLongDatum\na,1,2,Tokyo\n",
                "id,lat,lon,coord_datum_cd\na,1,2,OLDHI\n",
                "id,lat,lon,HorizontalCoordinateReferenceSystemDatumName\na,1,2,Old Hawaiian\n",
                "id,lat,lon,Sistema de referencia\na,1,2,Campo Inchauspe\n",
                "# Datum: Tokyo\nid,lat,lon\na,1,2\n",
                "id,lat,-lon\na,1,2\n",
                "id,lat,c,lon,d\na,1,ю.ш.,2,в.д.\n",
                "id,s1,lat,s2,lon\na,-1,1,-1,2\n",
                "id,lat,lon,is_west\na,1,2,true\n",
                "id,lat,lon,is_west\na,1,2,1\n",
                "id,lat,lon,kierunek\na,1,2,zachód\n",
                "id,lat,lon,lon_hemi\na,1,2,V\n",
                "id,lat,lon,SRID\na,1,2,4230\n",
                "id,lat,lon,unit\na,1,2,radians\n",
                "{`id`:`a`,`lat`:1,`lon`:2,`crs`:`EPSG:4230`}",
                "{`id`:`a`,`lat (gcj)`:1,`lon`:2}",
                "{`id`:`a`,`location`:{`lat`:1,`lon`:2,`type`:`gcj02`}}",
                "{`spatialReference`:{`wkid`:4267},`features`:[{`id`:`a`,`geometry`:{`x`:2,`y`:1}}]}",
                "{`stops`:[{`id`:`a`,`lat`:1,`lon`:2}],`meta`:{`coord_type`:`bd09ll`}}",
                "{`id`:`a`,`lat`:1,`lon`:2,`exif`:{`ref`:`S`}}"
            })
    void aSignOfOtherNumbersStopsTheImportBeforeAnyRow(String text) {
        List<Row> saved = new ArrayList<>();
        byte[] file = text.replace('`', '"').getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> ItemReader.read(
                        "a", new ByteArrayInputStream(file), ReadOptions.DEFAULTS, Report.NOBODY, saved::add))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("--assume-wgs84");
        assertThat(saved).isEmpty();
        assertThat(read(text, "--assume-wgs84").items()).containsExactly("default/a 1.0 2.0 ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lat (south is negative),lon (-W)",
                "lat (N/S),lon (+E -W)",
                "lat (degrees north -90..+90),lon (degrees east -180 to 180)",
                "lat (degrees_north),lon (degrees_east)",
                "Latitude (°N),Longitude (°E)",
                "lat (degN),lon (west is negative; WGS-84)",
                "Latitude (generated),Longitude [signed decimal degrees]",
                "Y (latitude),X (longitude)",
                "lat (EPSG:4326),lon (DD.dddd)"
            })
    void aUsualRemarkNeedsNoOption(String names) {
        assertThat(read("id," + names + "\na,40.7,-74\n").items()).containsExactly("default/a 40.7 -74.0 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lon_w", "LongitudeWest", "lng_gcj02", "lon_dms", "West Longitude", "lon oeste"})
    void aChosenColumnsNameCountsToo(String name) {
        assertThatThrownBy(() -> read("id,lat," + name + "\na,1,2\n", "--lon-column=" + name))
                .hasMessageContaining(name);
    }

    @Test
    void numbersThatCountWestOrSouthAreTurned() {
        String text = "id,lat (S),lon (W)\na,1,2\nb,-3,4 W\nc,0,0\n";
        assertThat(read(text, "--west-positive", "--south-positive").items())
                .containsExactly("default/a -1.0 -2.0 ", "default/b 3.0 -4.0 ", "default/c 0.0 0.0 ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,N/S,lon,E/W\na,1,N,2,E\nb,3,S,4,W\n",
                "id,lat,p,lon,q\na,1,Norte,2,Este\nb,3,Sur,4,Oeste\n",
                "id,lat,,lon,\na,1,,2,\nb,3,s,4,w\n",
                "id,lat,lon,h\na,1,2,North East\nb,3,4,South West\n",
                "id,lat_sign,lat,lon_sign,lon\na,+,1,+,2\nb,-,3,-,4\n",
                "id,lat,lon,sign of lat,sign of lon\na,1,2,1,1\nb,3,4,-1,-1\n",
                "id,lat,lon,p,q\na,1,2,Northern Hemisphere,East (E)\nb,3,4,Southern Hemisphere,West (W)\n",
                "id,lat,lon,hemispheres\na,1,2,NE\nb,3,4,SW\n",
                "{`id`:`a`,`lat`:1,`lon`:2,`gps`:{`p`:`north`,`q`:`east`}}\n{`id`:`b`,`lat`:3,`lon`:4,`gps`:{`p`:`south`,`q`:`west`}}"
            })
    void aColumnOfSidesStopsTheImportUntilItIsApplied(String text) {
        String[] sides =
                advised("--side-column", catchThrowable(() -> read(text)).getMessage());
        assertThat(read(text, sides).items()).containsExactly("default/a 1.0 2.0 ", "default/b -3.0 -4.0 ");
    }

    @Test
    void alsoWithoutAHeaderOrLateInTheFile() {
        assertThatThrownBy(() -> read("a,1,S,2,E\n", "--id-column=1", "--lat-column=2", "--lon-column=4"))
                .hasMessageContaining("--side-column \"3\"");
        assertThatThrownBy(() -> read("id,lat,lon,h\n" + "a,1,2,N\n".repeat(3000) + "b,1,2,unknown\nc,1,2,S\n"))
                .hasMessageStartingWith("line 3003");
    }

    @Test
    void aSideThatCannotBeAppliedIsABadRow() {
        assertThat(read("id,lat,lon,h\na,1,2,O\nb,-1,2,N\nc,1,2,up\nd,-1,2,S\n", "--side-column=h")
                        .items())
                .containsExactly("default/d -1.0 2.0 ");
    }

    @ParameterizedTest
    @CsvSource({
        "size,S M L S",
        "wind,W N E S",
        "country,SE SE SE SE",
        "side,N N N N",
        "note,- - - -",
        "flat_ref,A B C D",
        "crs_code,KGX EUS PAD VIC",
        "Installationsdatum,1.2.2024 unbekannt 2024 -",
        "call_sign,KQED WNYC KEXP WBEZ",
        "vertical_datum,NAVD88 NGVD29 NAVD88 NAVD88",
        "geodeticDatum,WGS84 unknown NA WGS84",
        "crs,KGX EUS PAD VIC",
        "Datum,1.2.2024 2024-02-01 - Mai_3.4.",
        "datum,WGS84 EPSG:4326 WGS_1984 CRS84"
    })
    void otherColumnsNeedNoOption(String name, String cells) {
        assertThat(read("id,lat,lon," + name + "\na,1,2," + cells.replace(" ", "\na,1,2,") + "\n")
                        .cleanIds())
                .hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"decimal degrees", "Grados decimales"})
    void decimalDegreesAreNoOtherSystem(String cell) {
        assertThat(read("id,lat,lon,verbatimCoordinateSystem\na,1,2," + cell + "\n")
                        .cleanIds())
                .hasSize(1);
    }

    @Test
    void signsUnderAnyNameStopTheImportAndAreNotAppliedToAGuessedAxis() {
        String text = "id,lat,lon,vz\na,1,2,-\nb,3,4,+\n";
        assertThatThrownBy(() -> read(text)).hasMessageContaining("--side-column \"vz\"");
        assertThat(read(text, "--side-column=vz").bad).hasSize(2).allMatch(why -> why.contains("lat_sign"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon,accesible\na,40.4,-3.7,S\nb,40.5,-3.6,N\n",
                "id,lat,lon,ativo\na,2.8,-60.6,S\nb,-3.1,-60,N\n",
                "id,region,lat,lon\na,South West,50.7,-3.5\nb,North East,54.9,-1.6\n"
            })
    void numbersWithSignsOfTheirOwnShowThatAColumnIsNotOfSides(String text) {
        assertThat(read(text).cleanIds()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon,lat_side\na,34.6,-58.4,S\n",
                "id,lat,lon,is_west\na,1,2,Y\nb,1,2,N\n",
                "id,lat,half,lon\na,34.6,S,-58.4\n",
                "id,lat,lon,half\na,-34.6,-58.4,S\nb,34.6,58.4,S\n"
            })
    void butNotIfItIsTiedToThemOrAgreesWithThem(String text) {
        assertThatThrownBy(() -> read(text)).hasMessageContaining("--side-column");
    }

    @Test
    void twoStrayQuotesDoNotSwallowRows() {
        String rows = "\na,`Big,1.5,2.5\nb,x,1.6,2.6\nc,6`,1.7,2.7\n";
        assertThat(read("id,name,lat,lon" + rows).bad)
                .singleElement()
                .asString()
                .contains("--verbatim");
        assertThat(read("id,value,lat,lon" + rows).cleanIds()).containsExactly("a");
        assertThat(read("id,name,lat,lon\na,`two\nlines`,1,2\n").cleanIds()).containsExactly("a");
    }

    @Test
    void rowsThatWaitedForADoubtKeepTheirOrder() {
        Reading reading = read("id,lat,lon,size\n" + "a,1,2,S\nb,1,2,M\n".repeat(1300));
        assertThat(reading.rows).extracting(Row::line).hasSize(2600).isSorted();
    }

    @Test
    void aGridIsNeverTakenForDegrees() {
        String text = "{`type`:`Topology`,`objects`:{`stops`:{`geometries`:[{`id`:`a`,`coordinates`:[4,7]}]}},"
                + "`transform`:{`scale`:[0.1,0.1],`translate`:[8,40]}}";
        assertThatThrownBy(() -> read(
                        text,
                        "--items=objects.stops.geometries",
                        "--lon-column=coordinates.0",
                        "--lat-column=coordinates.1",
                        "--assume-wgs84"))
                .hasMessageContaining("TopoJSON");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon,name\na,1.5,2.5,x\nb,1.5,2",
                "id\tlat\tlon\tname\r\na\t1.5\t2.5\r\nb\t1.5\t2.",
                "id,name,lat,lon,height\na,x,1.5,2.5\nb,1.5,2.5,30\n",
                "id,lat,lon,height\na,1.5,2.5,30\n1.5,2.5,30\n"
            })
    void aShortRowThatMayBeCutOffOrHaveSlippedIsBad(String text) {
        Reading reading = read(text);
        assertThat(reading.items()).containsExactly("default/a 1.5 2.5 ");
        assertThat(reading.bad).singleElement().asString().startsWith("3:").contains("--short-rows");
        assertThat(read(text, "--short-rows").cleanIds()).hasSize(2);
    }

    @Test
    void aRowOfTotalsIsBadButAPlaceOfThatNameIsNot() {
        assertThat(read("id,lat,lon\na,1.5,2\nb,3,4.25\nTotal,4.5,6.25\n").bad)
                .singleElement()
                .asString()
                .startsWith("4:");
        assertThat(read("id,lat,lon\na,1,2\nb,3,4\nc,4,6\nTotal,5,6\n").cleanIds())
                .hasSize(4);
    }

    @Test
    void noRowOfAnExportIsOneOfTotals() {
        assertThat(read("id,lat,lon,layer\na,1,2,x\nb,3,4,x\nTotal,4,6,2\n").bad)
                .hasSize(1);
        assertThat(read("layer,id,lat,lon,value\nl,a,1,2,\nl,b,3,4,\nl,Total,4,6,\n")
                        .cleanIds())
                .hasSize(3);
    }

    @Test
    void theCellsOfBadRowsTellWhatAColumnIsToo() {
        assertThat(read("id,lat,lon,size\na,1,2,S\nb,,,M\n").items()).containsExactly("default/a 1.0 2.0 ");
    }

    @Test
    void otherShortRowsOnlyLackTheirLastCells() {
        assertThat(read("id,docks,lat,lon,note\n7,12,1.5,2.5\n8,3,1.5,2.5,x").cleanIds())
                .containsExactly("7", "8");
    }
}
