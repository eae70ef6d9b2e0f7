//! The requests that wait in a node's sockets, because a turn takes only so many.

use std::collections::VecDeque;

use super::Capacity;
use crate::system::network::Frame;

/// What a node reads from one gateway's link in a turn, and how many small requests that is.
const LINK_BYTES: usize = 128 << 10;
const LINK_REQUESTS: usize = 2048;

/// Each link that has input, in the order in which they will be read.
#[derive(Default)]
pub struct Backlog(VecDeque<(usize, VecDeque<Frame>)>);

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, link: usize, frame: Frame) {
        match self.0.iter_mut().find(|(known, _)| *known == link) {
            Some((_, frames)) => frames.push_back(frame),
            None => self.0.push_back((link, [frame].into())),
        }
    }

    /// One turn's frames, each with its link.
    pub fn take(&mut self, capacity: &Capacity) -> Vec<(usize, Frame)> {
        let mut taken = Vec::new();
        for _ in 0..self.0.len() {
            if taken.len() >= capacity.scale_down(host::REQUESTS_PER_TURN) {
                break;
            }
            let (link, mut frames) = self.0.pop_front().expect("it was counted");
            let (most, mut bytes) = (taken.len() + capacity.scale_down(LINK_REQUESTS), 0);
            while let Some(frame) =
                frames.pop_front_if(|_| taken.len() < most && bytes < LINK_BYTES)
            {
                bytes += frame.bytes();
                taken.push((link, frame));
            }
            self.0.extend((!frames.is_empty()).then_some((link, frames)));
        }
        taken
    }
}
