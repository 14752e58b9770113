#include <sys/resource.h>

// On Linux the nice value belongs to the calling thread. Returns 0, or -1 without the permission to lower it. A node that was started
// with another value than 0 keeps it.
int change_nice_value(int change) {
  int value = getpriority(PRIO_PROCESS, 0);
  return change < 0 && value != 0 ? -1 : setpriority(PRIO_PROCESS, 0, value + change);
}
