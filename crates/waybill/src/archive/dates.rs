//! Reads a date in the ways that `date` prints one. It takes none that is relative to the present, since each node of
//! a restore would then get another.

use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use jiff::{Timestamp, civil};
use timestamp::Time;

/// Those of `date` in the C and English locales, and of `date -R`, without the zone.
const SPELLINGS: [&str; 5] = [
    "%a %b %d %H:%M:%S %Y",
    "%a %b %d %I:%M:%S %p %Y",
    "%a %d %b %H:%M:%S %Y",
    "%a %d %b %Y %H:%M:%S",
    "%a %d %b %Y %I:%M:%S %p",
];

const ADVICE: &str =
    "write a date and a time as `date` prints them, or such as 2027-01-08T17:44:41Z";

pub fn parse(text: &str) -> Result<Time, String> {
    parse_in(text, &TimeZone::system())
}

fn parse_in(text: &str, local: &TimeZone) -> Result<Time, String> {
    let text = text.trim();
    let moment = unix_time(text).or(text.parse().ok()).map_or_else(|| in_words(text, local), Ok)?;
    moment.as_nanosecond().try_into().map(Time::from_nanos).or(Err(ADVICE.into()))
}

/// `date +%s`, with any fraction behind a point or straight after the ten digits.
fn unix_time(text: &str) -> Option<Timestamp> {
    let (seconds, rest) = text.strip_prefix('@').unwrap_or(text).split_at_checked(10)?;
    let fraction = rest.strip_prefix('.').or(rest.len().is_multiple_of(3).then_some(rest))?;
    let nanos: u32 = format!("{fraction:0<9}").parse().ok().filter(|_| fraction.len() <= 9)?;
    Timestamp::new(seconds.parse().ok()?, nanos as i32).ok()
}

fn in_words(text: &str, local: &TimeZone) -> Result<Timestamp, String> {
    let words = text.split_whitespace().map(|it| it.trim_end_matches(','));
    let mut words = Vec::from_iter(words.flat_map(split_off_offset).filter(|it| !it.is_empty()));
    let is_zone = |word: &&str| {
        word.starts_with(['+', '-'])
            || !["AM", "PM"].contains(word) && word.bytes().all(|it| it.is_ascii_uppercase())
    };
    let zone = words.iter().rposition(is_zone).map(|place| words.remove(place));
    let rest = words.join(" ");
    let spelt = SPELLINGS.iter().find_map(|it| civil::DateTime::strptime(it, &rest).ok());
    let date = spelt.or_else(|| without_zone(&rest)).ok_or(ADVICE)?;
    // When summer time ends, an hour comes twice.
    let here = || local.to_ambiguous_timestamp(date);
    let found = match zone {
        Some("UTC" | "GMT" | "Z") => TimeZone::UTC.to_timestamp(date).ok(),
        Some(offset) if offset.starts_with(['+', '-']) => {
            parse_offset(offset).and_then(|it| it.to_timestamp(date).ok())
        }
        Some(name) => ([here().earlier(), here().later()].into_iter().flatten())
            .find(|&it| local.to_offset_info(it).abbreviation() == name),
        None => here().unambiguous().ok(),
    };
    found.ok_or(
        "its time zone is not clear on this machine; give UTC, or an offset such as +01:00".into(),
    )
}

/// Makes a word of the offset in `19:44+2` or `UTC+2`.
fn split_off_offset(word: &str) -> [&str; 2] {
    match word.split_at(word.rfind(['+', '-']).unwrap_or(0)) {
        ("UTC" | "GMT", offset) => ["", offset],
        (time, offset) if time.contains(':') => [time, offset],
        _ => [word, ""],
    }
}

/// Refuses a date that still names a zone, since that would be ignored.
fn without_zone(text: &str) -> Option<civil::DateTime> {
    let pieces = Pieces::parse(text).ok()?;
    let has_zone = pieces.offset().is_some() || pieces.time_zone_annotation().is_some();
    Some(pieces.date().to_datetime(pieces.time()?)).filter(|_| !has_zone)
}

/// Reads `+2`, `+02`, `+530`, `+0530`, `+5:30` and `+05:30`. No zone is over 14 hours from UTC.
fn parse_offset(text: &str) -> Option<Offset> {
    let (sign, digits) = text.split_at(1);
    let (hours, minutes) = match digits.split_once(':') {
        Some(both) => both,
        None if digits.len() <= 2 => (digits, "00"),
        None => digits.split_at_checked(digits.len() - 2)?,
    };
    let number = |text: &str, most| {
        let is_plain = text.len() <= 2 && text.bytes().all(|it| it.is_ascii_digit());
        text.parse::<i32>().ok().filter(|&it| is_plain && it <= most)
    };
    let minutes = 60 * number(hours, 14)? + number(minutes, 59).filter(|_| minutes.len() == 2)?;
    Offset::from_seconds(if sign == "-" { -60 } else { 60 } * minutes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_berlin(text: &str) -> Result<u64, String> {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        parse_in(text, &zone).map(|it| it.nanos() / 1_000_000)
    }

    #[test]
    fn every_usual_output_of_date_is_read() {
        for text in [
            "Fri Jan  8 17:44:41 UTC 2027\n",
            "Fri Jan  8 18:44:41 CET 2027",
            "Fri Jan  8 21:44:41 +04 2027",
            "Fri Jan  8 05:44:41 PM UTC 2027",
            "Fri 08 Jan 2027 06:44:41 PM CET",
            "Fri  8 Jan 17:44:41 GMT 2027",
            "Fri, 08 Jan 2027 12:44:41 -0500",
            "2027-01-08T17:44:41Z",
            "2027-01-08T23:14:41+05:30",
            "2027-01-08T17:44:41+0000",
            "2027-01-08 17:44:41+00:00",
            "2027-01-08 17:44:41 UTC",
            "2027-01-08 19:44:41 +02:00",
            "2027-01-08 19:44:41 +2",
            "2027-01-08 16:44:41 -1",
            "2027-01-08T19:44:41+2",
            "2027-01-08 09:44:41-8",
            "2027-01-08 23:14:41 +5:30",
            "2027-01-08 19:14:41 +130",
            "2027-01-08 19:44:41 UTC+2",
            "2027-01-08 12:44:41 GMT-0500",
            "2027-01-08 18:44:41",
            "1799430281",
            "@1799430281",
        ] {
            assert_eq!(in_berlin(text), Ok(1_799_430_281_000), "{text}");
        }
        for text in [
            "2027-01-08T17:44:41,250000000+00:00",
            "2027-01-08T17:44:41.25Z",
            "1799430281.25",
            "1799430281250",
        ] {
            assert_eq!(in_berlin(text), Ok(1_799_430_281_250), "{text}");
        }
    }

    #[test]
    fn a_date_that_could_mean_several_moments_is_refused() {
        for text in [
            "",
            "17:44",
            "2027-01-08",
            "5m ago",
            "2027-01-08 17:44:41 +",
            "2027-01-08 17:44:41 +20",
            "2027-01-08 17:44:41 +05:3",
            "2027-01-08 17:44:41 +5.5",
            "2027-01-08 17:44:41+02:00 UTC",
            "2027-01-08T17:44:41[Asia/Tokyo]",
            "Fri Jan  8 11:44:41 CST 2027",
            "2027-10-31 02:30:00",
            "Sat Jan  8 17:44:41 UTC 2027",
            "1969-01-08T17:44:41Z",
        ] {
            assert!(in_berlin(text).is_err(), "{text}");
        }
    }
}
