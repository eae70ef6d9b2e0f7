//! Slow links and large ops. The sizes are scaled down, so that a seed costs little to run.

use super::world::World;
use crate::bandwidth::Bandwidth;
use crate::dice::Dice;

impl World {
    /// Caps every link, and makes some of the coming ops large. The largest take seconds to cross.
    /// Call it before any machine is on.
    pub(super) fn narrow(&mut self, dice: &mut Dice) {
        self.config.chunk_bytes = dice.pick(&[1000, 4000]);
        self.config.heartbeat_bytes = dice.pick(&[1000, 4000]);
        self.config.fetch_window_bytes = dice.pick(&[20_000, 100_000]);
        let rates: &[u32] = dice.pick(&[&[100_000][..], &[100_000, 1_000_000], &[2_000_000]]);
        for bandwidth in self.bandwidths.iter_mut().flatten() {
            *bandwidth =
                Some(Bandwidth { bytes_per_second: dice.pick(rates), queue_bytes: 1 << 20 });
        }
        let sizes = [3000, 3000, 3000, 5000, 5000, 10_000, 20_000, dice.pick(&[50_000, 400_000])];
        for bytes in sizes {
            self.op_paddings.insert(dice.below(20), bytes);
        }
    }
}
