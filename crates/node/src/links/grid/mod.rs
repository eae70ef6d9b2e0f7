//! A second way between the two ends of a gateway's link, on which messages find company.
//!
//! With 60 shards a gateway has 59 links and a replica 59 more, so nearly every message is a packet
//! of its own, and packets are what a busy node spends its cores on. So a region's nodes also form a
//! grid, with one connection to each node in the same row or column. Any two are then at most one
//! *go-between* apart, and a turn's output for the whole region leaves in 14 packets.
//!
//! ```text
//!   gateway ── · ── go-between          the link itself still joins gateway and host,
//!      ·       ·        │               and takes whatever is large, urgent or overdue
//!      ·       ·       host
//! ```
//!
//! The grid promises nothing: a go-between keeps no state, and may lose or delay any parcel. The two
//! ends number their messages, and send again over the link what is not soon confirmed. So the link
//! still delivers each message once and in order until it breaks, and nothing above can tell.
//!
//! ```text
//! layout    who is whose neighbour
//! choice    when a gateway uses the grid
//! parcel    a message with its address and number
//! strand    one end of one link: numbers, confirmations, and the choice of way
//! strands   all of those in one table
//! ```

mod choice;
mod layout;
mod parcel;
mod strand;
mod strands;

pub use choice::Choice;
pub use layout::Layout;
pub use parcel::{Parcel, is_parcel};
pub use strand::{Way, Wish};
pub use strands::{Counts, Output, Strands};
