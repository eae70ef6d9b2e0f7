/* What waybill.patch needs. The prices, whose names begin with WB_, come from build.rs. */

#include <float.h>
#include <math.h>
#include <setjmp.h>
#include <stdint.h>

/* The thread's meter, which src/vm/meter.rs shares. */
struct wb_meter {
  /* The work that may still be done. It is negative once the script must stop. */
  int64_t left;
  /* Where wb_stop goes. It is null while Rust code runs, whose frames must not be skipped. */
  jmp_buf *exit;
  /* The level whose prices the call pays. */
  uint32_t level;
};

extern _Thread_local struct wb_meter wb_meter __attribute__((tls_model("initial-exec")));

/* Jumps past all of Lua's own handlers. The state may be half changed, and is never used again. */
_Noreturn void wb_stop(void);

static inline void wb_charge(int64_t work) {
  if (__builtin_expect((wb_meter.left -= work) < 0, 0) && wb_meter.exit) wb_stop();
}

#define wb_bulk(bytes) ((bytes) / WB_BULK_BYTES)

/* These are in src/vm/imports.rs. */
uint32_t wb_hash(const char *text, size_t length);
double wb_pow(double base, double exponent);
int64_t wb_write_number(char *out, double number);

double wb_read_number(const char *text, char **end);
double wb_printable(double number);

/* C leaves a number that is out of range to the processor. These give what x86 gives. */
static inline long wb_integer(double number) {
  return fabs(number) < 0x1p63 ? (long)number : LONG_MIN;
}

static inline unsigned long wb_unsigned(double number) {
  return number >= 0x1p63 ? wb_integer(number - 0x1p63) ^ LONG_MIN : wb_integer(number);
}

/* Some processors take fifty times as long over arithmetic with a subnormal number. */
static inline int wb_is_subnormal(double number) { return fabs(number) < DBL_MIN && number != 0; }

static inline double wb_sum(double result) {
  if (wb_is_subnormal(result)) wb_charge(WB_POWER);
  return result;
}

static inline double wb_product(double a, double b, double result) {
  if (wb_is_subnormal(a) || wb_is_subnormal(b) || wb_is_subnormal(result)) wb_charge(WB_POWER);
  return result;
}

#undef lua_number2int
#undef lua_number2integer
#undef lua_number2str
#undef lua_str2number
#undef luai_numadd
#undef luai_numdiv
#undef luai_nummod
#undef luai_nummul
#undef luai_numpow
#undef luai_numsub
#define lua_number2int(i, d) ((i) = (int)wb_integer(d))
#define lua_number2integer(i, d) ((i) = wb_integer(d))
#define lua_number2str(s, n) wb_charge(wb_write_number(s, n))
#define lua_str2number(s, p) wb_read_number(s, p)
#define luai_numadd(a, b) wb_sum((a) + (b))
#define luai_numdiv(a, b) wb_product(a, b, (a) / (b))
#define luai_nummod(a, b) ((a) - luai_nummul(floor(luai_numdiv(a, b)), b))
#define luai_nummul(a, b) wb_product(a, b, (a) * (b))
#define luai_numpow(a, b) (wb_charge(WB_POWER), wb_pow(a, b))
#define luai_numsub(a, b) wb_sum((a) - (b))
