//! What a script's client is told when the script needs something that only Redis has or allows.

macro_rules! refusals {
    ($($name:ident = $what:literal;)*) => {
        $(pub const $name: &str = concat!("ERR the script ", $what, ", so it changed nothing");)*
    };
}

refusals! {
    CHUNK = "gave loadstring a text that is too long or too deeply nested";
    CJSON_NEW = "uses cjson.new, which Waybill lacks";
    COLLECTOR = "asks collectgarbage for a count or a setting, and Waybill has no collector";
    COMPILED_SIZE = "would be too large once compiled";
    COMPILING_TIME = "would take too long to compile";
    EMPTY_INTEGER = "gave struct an integer of size 0";
    GLOBAL = "uses load, gcinfo or Redis's error handler, which Waybill lacks";
    INDEX = "gave unpack or table.concat an index beyond 32 bits";
    JSON_DEPTH = "asks cjson for a depth of more than 1000";
    LISTING = "goes through the globals, a library or one of their metatables";
    MESSAGEPACK_DEPTH = "has MessagePack input that is nested too deeply";
    METATABLE = "reads the metatable of strings, of the globals or of a library";
    NEWER_GLOBAL = "uses os or server, which Waybill lacks";
    PATTERN = "has a pattern that is too complex";
    RANDOM = "gave math.random a bound beyond 32 bits";
    REPLY_DEPTH = "returns tables that are nested too deeply";
    SHEBANG = "has quotes in its shebang";
    SYNTAX_LEVELS = "has too many syntax levels";
    VALUES = "has too many values on its stack";
}
