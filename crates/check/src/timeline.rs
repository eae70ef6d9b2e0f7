//! A picture of a run: the faults, and under them each region's pop latency and failed writes.

use std::fmt::{self, Write};

use crate::history::History;
use crate::judge::timing::{POP_TARGET, is_timed_pop};
use crate::record::{MILLISECOND, Micros};

const LEFT: f64 = 64.0;
const TOP: f64 = 34.0;
const FAULT_ROW: f64 = 17.0;
const PANEL: f64 = 110.0;
const GAP: f64 = 16.0;
/// Pixels for each point of a latency line.
const BUCKET: f64 = 2.0;
const STYLE: &str = "text{font:11px sans-serif;fill:#222}.axis{fill:#666;text-anchor:end}\
    .fault{fill:#e8a33d}.shade{fill:#e8a33d;opacity:.13}.grid{stroke:#ddd}\
    .target{stroke:#888;stroke-dasharray:4 3}.pops{fill:none;stroke:#1f62b0}.failed{fill:#c8372d}";

struct Canvas<'a> {
    history: &'a History,
    width: f64,
    svg: String,
}

pub fn draw(history: &History) -> String {
    let width = (history.seconds(history.ended) * 10.0).clamp(1000.0, 8000.0);
    let mut canvas = Canvas { history, width, svg: String::new() };
    let height = canvas.draw().expect("writing to a string");
    let width = width + LEFT + 120.0;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width:.0}' height='{height:.0}'>\n\
         <style>{STYLE}</style><rect width='100%' height='100%' fill='#fff'/>\n\
         <text x='{LEFT}' y='18'>Faults (orange), the slowest pop at each moment in ms (blue), and \
         writes that were refused or left in doubt (red)</text>\n{}</svg>\n",
        canvas.svg
    )
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

impl Canvas<'_> {
    fn x(&self, time: Micros) -> f64 {
        let share =
            self.history.seconds(time) / self.history.seconds(self.history.ended).max(0.001);
        LEFT + self.width * share.clamp(0.0, 1.0)
    }

    /// Returns the height.
    fn draw(&mut self) -> Result<f64, fmt::Error> {
        let mut top = self.faults()? + GAP;
        for region in self.history.regions() {
            self.panel(region, top)?;
            top += PANEL + GAP;
        }
        let seconds = self.history.seconds(self.history.ended) as u64;
        let step = (seconds * 100 / self.width as u64).next_multiple_of(5).max(5);
        for second in (0..=seconds).step_by(step as usize) {
            let x = self.x(self.history.began + second * 1000 * MILLISECOND);
            writeln!(self.svg, "<text x='{x:.0}' y='{top}'>{second} s</text>")?;
        }
        Ok(top + GAP)
    }

    /// Returns the bottom edge.
    fn faults(&mut self) -> Result<f64, fmt::Error> {
        let mut faults: Vec<_> = self.history.faults.iter().collect();
        faults.sort_by_key(|fault| fault.began);
        let mut row_ends: Vec<f64> = Vec::new();
        for fault in faults {
            let label = escape(&format!("{} {}", fault.kind, fault.target));
            let (x, width) = (self.x(fault.began), self.x(fault.ended) - self.x(fault.began));
            let row = row_ends.iter().position(|&end| end < x).unwrap_or(row_ends.len());
            row_ends.resize(row_ends.len().max(row + 1), 0.0);
            row_ends[row] = x + width.max(6.2 * label.len() as f64) + 4.0;
            let y = TOP + row as f64 * FAULT_ROW;
            writeln!(
                self.svg,
                "<rect class='shade' x='{x:.1}' y='{y}' width='{width:.1}' height='100%'/>\
                 <rect class='fault' x='{x:.1}' y='{y}' width='{width:.1}' height='14'/>\
                 <text x='{x:.1}' dx='2' y='{y}' dy='11'>{label}</text>"
            )?;
        }
        Ok(TOP + row_ends.len() as f64 * FAULT_ROW)
    }

    fn panel(&mut self, region: &String, top: f64) -> fmt::Result {
        let (history, right, bottom) = (self.history, LEFT + self.width, top + PANEL);
        // From 10 ms to 10 s, on a logarithmic scale.
        let y = |time: Micros| bottom - PANEL * ((time as f64).log10() - 4.0).clamp(0.0, 3.0) / 3.0;
        for time in [10 * MILLISECOND, 100 * MILLISECOND, POP_TARGET, 5000 * MILLISECOND] {
            let (class, y, ms) =
                (if time == POP_TARGET { "target" } else { "grid" }, y(time), time / MILLISECOND);
            writeln!(
                self.svg,
                "<path class='{class}' d='M{LEFT} {y:.1}H{right}'/>\
                 <text class='axis' x='{LEFT}' dx='-6' y='{y:.1}' dy='4'>{ms}</text>"
            )?;
        }
        let mut buckets = vec![(0, false); (self.width / BUCKET) as usize + 1];
        for op in history.ops.iter().filter(|op| op.writes() && history.region(op) == region) {
            let (slowest, failed) = &mut buckets[((self.x(op.sent) - LEFT) / BUCKET) as usize];
            let hung_up = op.got_no_reply && op.answered - op.sent < 10 * MILLISECOND;
            *failed |= !op.is_done() && !hung_up && op.verb != "MULTI";
            if is_timed_pop(op) && op.is_done() {
                *slowest = (op.answered - op.sent).max(*slowest);
            }
        }
        let (mut line, mut marks, mut last) = (String::new(), String::new(), f64::MIN);
        for (bucket, &(slowest, failed)) in buckets.iter().enumerate() {
            let x = LEFT + bucket as f64 * BUCKET;
            if slowest > 0 {
                let pen = if x - last > 4.0 * BUCKET { 'M' } else { 'L' };
                write!(line, "{pen}{x} {:.1}h1", y(slowest))?;
                last = x;
            }
            if failed {
                write!(marks, "M{x} {bottom}v-6h{BUCKET}v6z")?;
            }
        }
        writeln!(self.svg, "<path class='pops' d='{line}'/><path class='failed' d='{marks}'/>")?;
        writeln!(self.svg, "<text x='{right}' dx='8' y='{top}' dy='50'>{}</text>", escape(region))
    }
}
