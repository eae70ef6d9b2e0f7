//! Real processes whose disks are lost, old, torn, damaged, full, saved and restored.

mod alerts;
mod archive;
mod backup;
mod bound;
mod catch_up;
mod damage;
mod formats;
mod foundings;
mod interrupted;
mod loading;
mod owners;
mod regrouping;
pub mod rig;
mod shares;
mod upgrade;
mod verdicts;
