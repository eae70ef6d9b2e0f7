/* The functions of waybill.h, and the two by which Rust uses the meter. */

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "lua.h"

_Thread_local struct wb_meter wb_meter;

struct wb_meter *wb_this_meter(void) { return &wb_meter; }

/* Runs `work`, and returns whether it came to its end. Only within it can a script be stopped. */
int wb_run_stoppable(void (*work)(void *), void *argument) {
  jmp_buf exit;
  if (_setjmp(exit)) {
    wb_meter.exit = NULL;
    return 0;
  }
  wb_meter.exit = &exit;
  work(argument);
  wb_meter.exit = NULL;
  return 1;
}

void wb_stop(void) {
  if (wb_meter.exit) _longjmp(*wb_meter.exit, 1);
  fputs("broken invariant: Lua raised an error while Rust code ran\n", stderr);
  abort();
}

/* The C library needs longer arithmetic, the further a number's exponent is from zero. */
static void charge_for_exponent(double number) {
  int exponent = 0;
  if (isfinite(number)) frexp(number, &exponent);
  wb_charge(WB_EXPONENT * abs(exponent));
}

double wb_read_number(const char *text, char **end) {
  double number;
  wb_charge(WB_PARSE + WB_STEP * strlen(text));
  number = strtod(text, end);
  /* These may have been rounded from a number with an extreme exponent. */
  if (isinf(number) || (number == 0 && *end - text > 4)) wb_charge(WB_EXPONENT * 1024);
  charge_for_exponent(number);
  return number;
}

/* Pays for printing a number. A NaN loses its sign, on which processors differ. */
double wb_printable(double number) {
  wb_charge(WB_DIGITS);
  charge_for_exponent(number);
  return isnan(number) ? NAN : number;
}
