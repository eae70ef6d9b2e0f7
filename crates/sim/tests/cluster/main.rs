//! The whole cluster in the simulator: a bounded number of seeds, and scripts for single promises.

mod seeds;
