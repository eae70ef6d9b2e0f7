//! The `waybill` command line.

fn main() {}
