//! Pictures of runs, as SVG: one run over time, and several systems side by side.

use std::fmt::Write;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::report::{ALL, Report, Row, show_ms};
use super::tally::Class;

const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 250;
const FONT: &str = "sans-serif";
/// Told apart by colour-blind readers too.
const COLORS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(213, 94, 0),
    RGBColor(240, 228, 66),
];
const FAINT: RGBColor = RGBColor(228, 228, 228);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Measure = fn(&Row) -> Option<f64>;

fn color(index: usize) -> RGBColor {
    COLORS[index % COLORS.len()]
}

/// A white picture with a title, and under it a legend of `names`.
fn picture(
    title: &str,
    names: &[&str],
    height: u32,
    draw: impl FnOnce(&Area) -> Result<()>,
) -> Result<String> {
    let mut next = (20, 42);
    let legend = Vec::from_iter(names.iter().map(|&name| {
        let width = 44 + 8 * name.len() as i32;
        let place = if next.0 + width > WIDTH as i32 { (20, next.1 + 22) } else { next };
        next = (place.0 + width, place.1);
        (name, place)
    }));
    let (top, mut svg) = (next.1 as u32 + 22, String::new());
    {
        let root = SVGBackend::with_string(&mut svg, (WIDTH, height + top)).into_drawing_area();
        root.fill(&WHITE)?;
        root.draw(&Text::new(title, (20, 12), (FONT, 20)))?;
        for (index, (name, (x, y))) in legend.into_iter().enumerate() {
            root.draw(&Rectangle::new([(x, y), (x + 12, y + 12)], color(index).filled()))?;
            root.draw(&Text::new(name, (x + 18, y), (FONT, 17)))?;
        }
        draw(&root.margin(top, 0, 0, 0))?;
        root.present()?;
    }
    Ok(svg)
}

/// Throughput and latency in each region, second by second, with the faults marked.
pub fn timeline(report: &Report) -> Result<String> {
    let main = report.main_class().context("nothing was measured")?;
    let mut panels: Vec<(String, Class, Measure)> = vec![
        (format!("{}s a second", main.name()), main, |row| Some(row.per_second)),
        (format!("{} p99, ms", main.name()), main, |row| row.p99_ms),
        (format!("slowest {}, ms", main.name()), main, |row| row.max_ms),
    ];
    if main != Class::Read && report.latency.contains_key(&Class::Read) {
        panels.push(("read p99, ms".into(), Class::Read, |row| row.p99_ms));
    }
    let regions = Vec::from_iter(report.regions.iter().map(String::as_str));
    picture(&report.load, &regions, PANEL_HEIGHT * panels.len() as u32, |root| {
        let areas = root.split_evenly((panels.len(), 1));
        let draw = |(area, (label, class, measure)): (&Area, &(String, Class, Measure))| {
            draw_panel(area, report, label, *class, *measure)
        };
        areas.iter().zip(&panels).try_for_each(draw)
    })
}

fn draw_panel(
    area: &Area,
    report: &Report,
    label: &str,
    class: Class,
    measure: Measure,
) -> Result<()> {
    let series = |region: &String| -> Vec<(f64, Option<f64>)> {
        let seconds = report.seconds.clone().zip(&report.timeline);
        seconds
            .map(|(second, table)| (f64::from(second) + 0.5, measure(&table[&class][region])))
            .collect()
    };
    let all_series = Vec::from_iter(report.regions.iter().map(series));
    let top = 1.15 * all_series.iter().flatten().filter_map(|point| point.1).fold(0.1, f64::max);
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .x_label_area_size(36)
        .y_label_area_size(76)
        .build_cartesian_2d(
        f64::from(report.seconds.start)..f64::from(report.seconds.end),
        0.0..top,
    )?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(FAINT)
        .label_style((FONT, 15))
        .y_labels(6)
        .x_label_formatter(&|second| format!("{second} s"))
        .y_label_formatter(&|value| format!("{}", (value * 100.0).round() / 100.0))
        .y_desc(label)
        .draw()?;
    for (index, points) in all_series.iter().enumerate() {
        // A second with no success has no latency, and breaks the line.
        for stretch in points.split(|point| point.1.is_none()) {
            let line = stretch.iter().filter_map(|&(x, y)| Some((x, y?)));
            chart.draw_series(LineSeries::new(line, color(index).stroke_width(2)))?;
        }
    }
    for mark in report.faults.iter().filter(|mark| report.seconds.contains(&mark.second)) {
        let x = f64::from(mark.second);
        chart.draw_series([PathElement::new([(x, 0.0), (x, top)], BLACK)])?;
        let caption = Text::new(mark.fault.clone(), (5, 2), (FONT, 15));
        chart.draw_series([EmptyElement::at((x, top)) + caption])?;
    }
    Ok(())
}

/// The runs of one system on some load.
pub struct Contender {
    pub name: String,
    pub runs: Vec<Report>,
}

impl Contender {
    fn p99s(&self, class: Class, region: &str) -> Vec<f64> {
        let p99 = |run: &Report| run.latency.get(&class)?.get(region)?.p99_ms;
        let mut values = Vec::from_iter(self.runs.iter().filter_map(p99));
        values.sort_by(f64::total_cmp);
        values
    }
}

fn first_run(contenders: &[Contender]) -> Result<(&Report, Class)> {
    let run =
        contenders.first().and_then(|first| first.runs.first()).context("there are no runs")?;
    Ok((run, run.main_class().context("nothing was measured")?))
}

/// Each system's p99 in each region: a bar for the median run, and a dot for every run.
pub fn comparison(contenders: &[Contender]) -> Result<String> {
    let (first, class) = first_run(contenders)?;
    let regions = &first.regions;
    let names = Vec::from_iter(contenders.iter().map(|contender| contender.name.as_str()));
    let all =
        contenders.iter().flat_map(|c| regions.iter().flat_map(|region| c.p99s(class, region)));
    let top = 1.15 * all.fold(0.1, f64::max);
    picture(&first.load, &names, 380, |area| {
        let mut chart = ChartBuilder::on(area)
            .margin(10)
            .x_label_area_size(30)
            .y_label_area_size(66)
            .build_cartesian_2d(-0.5..regions.len() as f64 - 0.5, 0.0..top)?;
        let name_at = |x: &f64| regions.get(*x as usize).filter(|_| x.fract() == 0.0).cloned();
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(FAINT)
            .label_style((FONT, 17))
            .x_labels(regions.len())
            .x_label_formatter(&|x| name_at(x).unwrap_or_default())
            .y_label_formatter(&|ms| format!("{ms}"))
            .y_desc(format!("{} p99, ms (bar: median run; dots: all runs)", class.name()))
            .draw()?;
        let width = 0.8 / contenders.len() as f64;
        for (index, contender) in contenders.iter().enumerate() {
            for (place, region) in regions.iter().enumerate() {
                let values = contender.p99s(class, region);
                let Some(&worst) = values.last() else { continue };
                let median = values[values.len() / 2];
                let x = place as f64 - 0.4 + width * (index as f64 + 0.5);
                let corners = [(x - 0.46 * width, 0.0), (x + 0.46 * width, median)];
                chart.draw_series([Rectangle::new(corners, color(index).filled())])?;
                chart.draw_series(
                    values.iter().map(|&ms| Circle::new((x, ms), 2, BLACK.filled())),
                )?;
                let caption = Text::new(format!("{median:.0}"), (-12, -20), (FONT, 16));
                chart.draw_series([EmptyElement::at((x, worst)) + caption])?;
            }
        }
        Ok(())
    })
}

/// Every run of every system, as a Markdown table.
pub fn comparison_table(contenders: &[Contender]) -> Result<String> {
    let (first, class) = first_run(contenders)?;
    let (name, regions) = (class.name(), first.regions.join(" / "));
    let mut table = format!("| System | Run | {name}s/s | p99, ms: {regions} | Slowest, ms ");
    table += "| Duplicated / lost | Notes |\n|---|---|---|---|---|---|---|\n";
    for Contender { name, runs } in contenders {
        for (number, run) in (1..).zip(runs) {
            let rows = run.latency.get(&class).context("the runs are of different loads")?;
            let p99 = |region| show_ms(rows.get(region).and_then(|row| row.p99_ms));
            let p99s = Vec::from_iter(first.regions.iter().map(p99)).join(" / ");
            let jobs =
                run.jobs.map_or("?".into(), |jobs| format!("{} / {}", jobs.duplicated, jobs.lost));
            let (rate, slowest) = (rows[ALL].per_second, show_ms(rows[ALL].max_ms));
            let notes = run.warnings.join("; ") + if run.failed { " FAILED" } else { "" };
            writeln!(
                table,
                "| {name} | {number} | {rate:.0} | {p99s} | {slowest} | {jobs} | {notes} |"
            )?;
        }
    }
    Ok(table)
}
