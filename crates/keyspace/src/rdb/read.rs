//! Makes a value from what `DUMP` has given, here or in any Redis from 4.0 to 8.8, or in Valkey.

use super::input::{Input, take};
use super::packs::{Unpack, intset, listpack, ziplist};
use super::{CHECKSUM, read_stream};
use crate::collections::{End, List};
use crate::errors::error;
use crate::meter::Meter;
use crate::value::{Entry, Label, Score, Set, SortedSet, Table};
use bytes::{Buf, Bytes};
use resp::Reply;
use timestamp::Calendar;

pub const WRONG_SEAL: Reply = error("ERR DUMP payload version or checksum are wrong");

/// A dump without its last ten bytes, if those are a known version and the right checksum.
pub fn body_of(dump: &Bytes) -> Option<Bytes> {
    let (summed, checksum) = dump.split_last_chunk()?;
    let (body, version) = summed.split_last_chunk()?;
    // Valkey counts from 80.
    let is_known = matches!(u16::from_le_bytes(*version), 0..=14 | 80);
    (is_known && CHECKSUM.checksum(summed).to_le_bytes() == *checksum).then(|| dump.slice_ref(body))
}

/// The texts of the libraries in what `FUNCTION DUMP` has given.
pub fn libraries_in(dump: &Bytes, meter: &Meter) -> Result<Vec<Bytes>, Reply> {
    meter.charge(meter.prices().copy(dump.len()));
    let rest = body_of(dump).ok_or(WRONG_SEAL)?;
    let (mut input, mut sources) = (Input { rest, meter }, Vec::new());
    while let Ok(tag) = input.rest.try_get_u8() {
        let source = input.string().filter(|_| tag == super::write::LIBRARY);
        sources.push(source.ok_or(error("ERR given type is not a function"))?);
    }
    Ok(sources)
}

/// `None` if the body is malformed or of an unknown type, or if the meter is exhausted. The calendar dates ages.
pub fn decode(mut body: Bytes, label: Label, calendar: Calendar, meter: &Meter) -> Option<Entry> {
    let tag = body.try_get_u8().ok()?;
    let input = &mut Input { rest: body, meter };
    let mut packed = |unpack: Unpack| unpack(input.string()?, meter);
    let entry = match tag {
        0 => Entry::of_string(label, &input.string()?),
        1 => list(input.each(Input::string)?, label, meter)?,
        10 => list(packed(ziplist)?, label, meter)?,
        14 => list(input.each(|it| ziplist(it.string()?, meter))?.concat(), label, meter)?,
        18 => list(input.each(list_node)?.concat(), label, meter)?,
        2 => set(input.each(Input::string)?, label, meter)?,
        11 => set(packed(intset)?, label, meter)?,
        20 => set(packed(listpack)?, label, meter)?,
        3 => sorted_set(input.each(member_with_text)?, label, meter)?,
        5 => sorted_set(input.each(member_with_bits)?, label, meter)?,
        12 => sorted_set(scored(packed(ziplist)?, meter)?, label, meter)?,
        17 => sorted_set(scored(packed(listpack)?, meter)?, label, meter)?,
        4 => hash(input.each(|it| Some([it.string()?, it.string()?]))?.concat(), label, meter)?,
        13 => hash(packed(ziplist)?, label, meter)?,
        16 => hash(packed(listpack)?, label, meter)?,
        22 | 24 | 25 => expiring_hash(dated_fields(input, tag)?, label, calendar, meter)?,
        15 | 19 | 21 | 26 | 27 => {
            let mut stream = read_stream::stream(input, tag)?;
            stream.tie_to(meter.level().reaches(level::Level::THIRD).then_some(calendar));
            Entry::of_stream(label, stream)
        }
        _ => return None,
    };
    (input.rest.is_empty() && !entry.is_hollow()).then_some(entry)
}

fn list_node(input: &mut Input) -> Option<Vec<Bytes>> {
    match (input.number()?, input.string()?) {
        (1, item) => Some(vec![item]),
        (2, pack) => listpack(pack, input.meter),
        _ => None,
    }
}

fn list(items: Vec<Bytes>, label: Label, meter: &Meter) -> Option<Entry> {
    let mut list = List::default();
    meter.charge(items.len() * meter.prices().push()).then_some(())?;
    items.iter().for_each(|item| list.push(End::Right, item));
    Some(Entry::of_list(label, list))
}

fn set(members: Vec<Bytes>, label: Label, meter: &Meter) -> Option<Entry> {
    members.iter().all(|it| meter.charge(Set::change_cost(it, meter.prices()) / 2)).then_some(())?;
    let set: Set = members.iter().map(|name| name[..].into()).collect();
    (set.len() == members.len()).then(|| Entry::of_set(label, set))
}

fn member_with_bits(input: &mut Input) -> Option<(Bytes, Score)> {
    Some((input.string()?, Score::new(input.rest.try_get_f64_le().ok()?)?))
}

fn member_with_text(input: &mut Input) -> Option<(Bytes, Score)> {
    let name = input.string()?;
    let score = match input.rest.try_get_u8().ok()? {
        254 => Score::new(f64::INFINITY),
        255 => Score::new(f64::NEG_INFINITY),
        length => Score::parse_rounded(&take(&mut input.rest, length.into())?, input.meter),
    };
    Some((name, score?))
}

fn scored(strings: Vec<Bytes>, meter: &Meter) -> Option<Vec<(Bytes, Score)>> {
    let (pairs, []) = strings.as_chunks() else { return None };
    let member =
        |[name, score]: &[Bytes; 2]| Some((name.clone(), Score::parse_rounded(score, meter)?));
    pairs.iter().map(member).collect()
}

fn sorted_set(members: Vec<(Bytes, Score)>, label: Label, meter: &Meter) -> Option<Entry> {
    let pay = |name| meter.charge(SortedSet::change_cost(name, meter.prices()) / 2);
    members.iter().all(|(name, _)| pay(name)).then_some(())?;
    let set: SortedSet = members.iter().map(|(name, score)| (name[..].into(), *score)).collect();
    (set.len() == members.len()).then(|| Entry::of_sorted_set(label, set))
}

fn hash(strings: Vec<Bytes>, label: Label, meter: &Meter) -> Option<Entry> {
    let (pairs, []) = strings.as_chunks() else { return None };
    meter.charge(pairs.len() * meter.prices().lookup()).then_some(())?;
    let mut names = Vec::from_iter(pairs.iter().map(|[name, _]| name));
    names.sort_unstable();
    names.is_sorted_by(|name, next| name < next).then_some(())?;
    let fields = Vec::from_iter(pairs.iter().map(|[name, value]| (&name[..], &value[..])));
    Some(Entry::of_fields(label, &fields))
}

/// A name, a value, and the last Unix millisecond of the field if that is above zero.
type DatedField = (Bytes, Bytes, i64);

fn dated_fields(input: &mut Input, tag: u8) -> Option<Vec<DatedField>> {
    // This form is Valkey's.
    if tag == 22 {
        return input.each(|it| Some((it.string()?, it.string()?, it.date()?)));
    }
    let first = input.date()?;
    if tag == 24 {
        return input.each(|it| {
            let date =
                it.number()?.checked_sub(1).map_or(0, |it| first.saturating_add_unsigned(it));
            Some((it.string()?, it.string()?, date))
        });
    }
    let strings = listpack(input.string()?, input.meter)?;
    let (fields, []) = strings.as_chunks::<3>() else { return None };
    fields
        .iter()
        .cloned()
        .map(|[name, value, date]| Some((name, value, resp::parse_integer(&date)?)))
        .collect()
}

fn expiring_hash(
    fields: Vec<DatedField>,
    label: Label,
    calendar: Calendar,
    meter: &Meter,
) -> Option<Entry> {
    meter.charge(3 * fields.len() * meter.prices().lookup()).then_some(())?;
    let mut table = Table::default();
    let expiry = |date: i64| (date > 0).then(|| calendar.order_millis(date).max(0) as u64);
    let are_distinct =
        fields.iter().all(|(name, value, date)| table.set(name, value, expiry(*date), 0));
    are_distinct.then(|| Entry::of_table(label, table))
}
