//! Specifications as suppliers write them, and as they travel.

use serde_json::json;

use super::fabrication::{MAIN, cuts, edit, import_spec, piping, problems, read, set, skid, written};
use super::*;

const HEAD: &str = "NPS,DN,OD,90° elbow,gap";
const ROW: &str = "2,50,60.3,76,2";

#[track_caller]
fn refused(list: &str, cause: &str) {
    assert!(read(list).is_err_and(|it| it.contains(cause)), "{list}: {:?}", read(list));
}

#[test]
fn another_unit_is_refused_wherever_it_is_given() {
    let says = [
        "Class 150. All dimensions in inches",
        "Maße in Zoll",
        "Dimensions (in)",
        "\"Unit: in.\"",
        "Unit:,in",
        "1) Lengths in m",
        ",,in,in,in",
        ",,[cm],[cm]",
        r#",,"""","""""#,
    ];
    for said in says {
        refused(&format!("{said}\n{HEAD}\n{ROW}"), "line 1: lengths must be in millimetres");
        refused(&format!("{HEAD}\n{said}\n{ROW}"), "line 2: lengths must be in millimetres");
        refused(&format!("{HEAD}\n{ROW}\n{said}"), "line 3: lengths must be in millimetres");
    }
    refused(&format!("{HEAD},Unit\n{ROW},in"), "line 2: lengths must be in millimetres");
    refused(&format!("{HEAD},Remarks\n{ROW},inch"), "line 2: lengths must be in millimetres");
    refused("DN,flange\n50,2.5", "cannot be in millimetres");
    refused("DN,OD in inches\n50,60", "must be in millimetres");
}

#[test]
fn so_is_a_figure_that_its_bore_rules_out() {
    for row in ["50,2.375,,", "50,,3,", "50,,0.076,", "50,,7.6,", "50,,,0.0625", "2,2.375,3,", "10,273,,"] {
        refused(&format!("DN,OD,elbow90,gap\n{row}"), "cannot be in millimetres");
    }
}

#[test]
fn remarks_and_thousands_marks_change_nothing() {
    let clean = read(&format!("{HEAD}\n{ROW}")).unwrap();
    for remark in [
        "1) Long radius",
        ",1) Long radius",
        ",1),Long radius",
        "* see ASME B16.9, table 1",
        "2 inch and smaller: all dimensions in mm",
        "\"Weights in kg/m, made in Norway\"",
        "Checked,AB,2027-01-05",
        "in,mm,mm,mm,mm",
    ] {
        let list = format!("{remark}\n{HEAD}\n{ROW}\n{remark}");
        assert!(read(&list).is_ok_and(|it| it == clean), "{list}: {:?}", read(&list));
    }
    let clean = read("DN,elbow90,gap,stock\n50,76.2,2,6000\n1000,1524,3,12000").unwrap();
    for list in [
        "DN,elbow90 in mm,gap,stock\n50,76.2,2,\"6,000\"\n\"1,000\",\"1,524\",3,\"12,000\"",
        "DN;elbow90;gap;stock\n50;76,2;2;6.000\n1.000;1.524;3;12.000",
        "DN\telbow90\tgap\tstock\n50\t76.2\t2\t6,000\n1000\t1,524\t3\t12,000",
    ] {
        assert_eq!(read(list).as_ref(), Ok(&clean), "{list}");
    }
}

#[test]
fn a_second_table_is_read_only_under_the_same_headings() {
    let list = |between: &str| format!("DN,tee,flange,gap\n50,64,63.5,2\n{between}\n80,86,69.9,2");
    for between in
        ["\nLarge bores\nBore,Tee (mm),Flange,Gap", "Class 150,page 2\nDN,tee,flange,gap", ",mm,mm,mm"]
    {
        assert_eq!(read(&list(between)), read(&list("")), "{between}");
    }
    for between in [
        "DN,flange,tee,gap",
        "DN,elbow90,elbow45,gap",
        "DN,tee,flange",
        "Size,A,B,C",
        "DN,Weight",
        ",flange",
        "Elbow 90",
        "Flanges",
    ] {
        refused(&list(between), "line 3: a second table starts here");
    }
}

#[test]
fn of_two_revisions_that_are_imported_at_once_the_later_stands_whole() {
    let old = "bore,elbow90,gap,tee,tee_part\n50,76,2,,\n80,114,2,86,T-1";
    let revisions =
        [("50,76", "50,51"), ("76,2", "76,4"), ("114,2", "114,3"), ("2,,", "2,64,T-0"), ("86,T-1", ",")];
    let revisions = revisions.map(|(was, is)| old.replace(was, is));
    let mut base = Layout::new();
    import_spec(&mut base, "S", old).unwrap();
    let imported = |list: &str, writer: u64| {
        let mut layout = base.clone();
        let file = Incoming::read_spec("S", list.as_bytes(), Default::default()).unwrap();
        let request = file.plan(&layout).unwrap().request(&layout).unwrap();
        let edit = layout.author(Writer::from_random(writer), 1000 * writer, &request).unwrap().edit;
        (layout, edit)
    };
    for earlier in &revisions {
        for later in &revisions {
            let ((mut here, first), (mut there, second)) = (imported(earlier, 5), imported(later, 6));
            for (layout, edit) in [(&mut here, second), (&mut there, first)] {
                layout.apply(&edit);
                layout.solve();
                assert_eq!(written(layout), read(later).unwrap(), "after {earlier}");
                assert_eq!(problems(layout), [""; 0]);
            }
        }
    }
    assert_eq!(import_spec(&mut base, "S", &revisions[0]).unwrap().rows, Some([2, 1]));
}

#[test]
fn a_drawing_carries_the_rows_and_what_names_them() {
    let mut layout = skid();
    edit(
        &mut layout,
        json!({"op": "define", "constraint": "od", "eq": "P3.od := 'spec/CS150/25'.spec_outside"}),
    );
    let (file, lines) = (export(&layout, Format::Drawio, None), |it: &Layout| {
        std::collections::BTreeSet::from_iter(export(it, Format::Jsonl, None).lines().map(String::from))
    });
    assert_eq!(lines(&open("skid.drawio", &file).0), lines(&layout));

    let mut yard = piping(&[]);
    import(&mut yard, "skid.drawio", &file).unwrap();
    assert_eq!(lines(&yard), lines(&layout));
    let mut other = Layout::new();
    import_spec(&mut other, "CS150", "bore,elbow90\n50,51").unwrap();
    assert!(
        import(&mut other, "skid.drawio", &file).unwrap_err().contains("other figures for spec/CS150/50")
    );
}

#[test]
fn a_field_weld_at_minus_nothing_is_at_the_end() {
    let spools = |cell: &str| {
        let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 50)]);
        set(&mut layout, json!({"A.field_welds": 700}));
        import(&mut layout, "parts.csv", format!("id,field_welds\nA,{cell}\n")).unwrap();
        (problems(&layout), cuts(&layout), export(&layout, Format::Pcf, None).matches("SKEY WS").count())
    };
    assert_eq!(spools("-0"), spools("2000"));
}

#[test]
fn a_unit_that_is_about_something_else_stops_nothing() {
    let clean = read(&format!("{HEAD}\n{ROW}"));
    for remark in [
        "Class 150 (NPS in inches; dimensions in mm)",
        "Two inch and smaller",
        "Weight in kg per metre",
        "Pipe is sold by the metre",
        "Test pressure in pounds per square inch",
        "Bolted in M 16",
        "Bolts (in)",
        "Dimensions in mm. To be filled in",
    ] {
        assert_eq!(read(&format!("{remark}\n{HEAD},Remarks\n{ROW},{remark}\n{remark}")), clean);
    }
    for unit in ["M", "metre"] {
        assert_eq!(read(&format!("{HEAD},UOM\n{ROW},{unit}")), clean);
    }
    refused(&format!("{HEAD},UOM\n2,50,0.06,0.076,0.002,m"), "cannot be in millimetres");
}

#[test]
fn nor_does_it_hide_one_that_is_about_the_lengths() {
    for said in [
        "Alle mål i cm",
        "All lengths: cm",
        "Lengths: metres",
        "NPS in inches; dimensions in inches",
        "Dimensions and NPS in inches",
        "Dimensions and bolts (in)",
    ] {
        refused(&format!("{said}\n{HEAD}\n{ROW}"), "line 1: lengths must be in millimetres");
    }
    refused("DN,flange\n300,4.5", "cannot be in millimetres");
    assert!(read("DN,flange\n15,12\n2000,50").is_ok(), "plate flanges");
}

#[test]
fn headings_of_two_rows_may_be_repeated_on_each_page() {
    let (head, other) = (format!("{HEAD}\n,,,long radius,root"), "3,80,88.9,114,2");
    let clean = read(&format!("{HEAD}\n{ROW}\n{other}"));
    assert_eq!(read(&format!("{head}\n{ROW}\n{head}\n{other}")), clean);
    refused(&format!("{head}\n{ROW}\n{HEAD}\n,,,short radius,root\n{other}"), "line 5: a second table");
}

#[test]
fn the_drawing_of_a_release_from_before_level_9_keeps_its_bytes() {
    let mut layout = skid();
    layout.read_as_in_0_6_0();
    assert!(export(&layout, Format::Drawio, None).contains(r#"root" label="" loft=""><mxCell/>"#));
}
