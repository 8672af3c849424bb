# Joints that did not close

Model testers found a valve between two flanges in no PCF, two flanges with a gasket overlapping by 10.5 mm, a valve on a steep pipe 56 mm short of its tank, a tee with no branch, and a reducer from 300 to 25. None was a problem.

**Cause.** All went by the fittings that have a seat in one pipe. Nothing asked what a face with no pipe meets.

**Fix.** Each such face looks for what is drawn against it, in space and whatever the ties, and follows that row. Its valves and its last flange join the papers. What cannot close is a `joint` problem: a flange in the middle of such a row, a fitting that falls short, a tee's third port, and a reducer beyond the usual range. That range is from memory of ASME B16.9 and of swages, and no standard was read.

**Tests.** `crates/exchange/tests/files/joints.rs`.

**Cost.** Layouts with such joints have new problems, and pipes at a gasket between two pipes' flanges are 6.75 mm shorter at bore 50. A frozen one is then a `recut`.
