//! What the nodes say about the cluster's clock, summed up.

use serde::Serialize;

use crate::overview::Answer;

/// Each figure is the worst among the nodes that answered, and `None` if none of them has it.
#[derive(Clone, Debug, Serialize)]
pub struct Clocks {
    pub error_ms: Option<f64>,
    /// How far a wall clock is from the cluster's date, in either direction.
    pub wall_offset_ms: Option<f64>,
    pub nodes_without_proof: usize,
    /// Nodes that have a proof, but hear too few others to prove the order across shards.
    pub nodes_assuming: usize,
    /// Nodes whose reads wait for a witness in another region.
    pub nodes_with_far_witness: usize,
}

impl Clocks {
    pub fn new(answers: &[Answer]) -> Clocks {
        let clocks = || answers.iter().flatten().filter_map(|report| report.clock);
        let proved = || clocks().filter(|it| it.error_ms.is_some());
        let wall_offsets = clocks().filter_map(|it| it.wall_ahead_ms).map(f64::abs);
        Clocks {
            error_ms: clocks().filter_map(|it| it.error_ms).reduce(f64::max),
            wall_offset_ms: wall_offsets.reduce(f64::max),
            nodes_without_proof: clocks().count() - proved().count(),
            nodes_assuming: proved().filter(|it| !it.is_proved_across_shards).count(),
            nodes_with_far_witness: answers
                .iter()
                .flatten()
                .filter(|it| it.gateway.has_far_witness)
                .count(),
        }
    }
}
